pomona_add_library(pomona_witness pomona_config pomona_net pomona_port pomona_replication CLI11::CLI11 PkgConfig::systemd)
