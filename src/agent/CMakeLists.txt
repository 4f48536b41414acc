include(../port/bpf.cmake)
pomona_add_library(pomona_agent pomona_audio pomona_config pomona_engine pomona_ng pomona_sdp pomona_witness CLI11::CLI11
  PkgConfig::systemd)
pomona_embed_bpf(pomona_agent tunnel_filter)
