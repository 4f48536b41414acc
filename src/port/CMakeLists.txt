include(bpf.cmake)
pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp)
pomona_add_library(pomona_port pomona_packet pomona_config PkgConfig::xdp)
pomona_embed_bpf(pomona_port xdp_steering)
