pomona_add_library(peer_load pomona_agent)
pomona_add_program(peer_client peer_load CLI11::CLI11)
