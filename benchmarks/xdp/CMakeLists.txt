pomona_add_program(xdp_benchmark pomona_guard CLI11::CLI11)
