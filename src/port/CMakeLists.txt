include(bpf.cmake)
pomona_add_library(pomona_port pomona_packet pomona_config PkgConfig::systemd)
pomona_embed_bpf(pomona_port xdp_programs)
