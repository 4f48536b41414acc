pomona_add_library(pomona_agent pomona_audio pomona_config pomona_engine pomona_ng pomona_sdp CLI11::CLI11
  PkgConfig::systemd)
