pomona_add_program(xdp_benchmark lab_bridge pomona_dataplane CLI11::CLI11)
