pomona_add_program(engine_load pomona_native pomona_sdp CLI11::CLI11)
