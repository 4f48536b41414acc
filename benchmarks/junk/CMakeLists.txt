pomona_add_program(junk_sender pomona_port CLI11::CLI11)
