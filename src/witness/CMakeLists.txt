pomona_add_library(pomona_witness pomona_config pomona_failover pomona_net pomona_port pomona_replication pomona_rules
  CLI11::CLI11 PkgConfig::systemd)
