pomona_add_program(segment_benchmark lab_segment CLI11::CLI11)
