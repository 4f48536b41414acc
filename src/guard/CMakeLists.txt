include(../port/bpf.cmake)
pomona_add_library(pomona_guard pomona_port pomona_net CLI11::CLI11 PkgConfig::systemd)
pomona_embed_bpf(pomona_guard epoch_filter)
