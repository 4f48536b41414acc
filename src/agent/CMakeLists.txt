pkg_check_modules(sndfile REQUIRED IMPORTED_TARGET GLOBAL sndfile)
pomona_add_library(pomona_agent pomona_config pomona_engine pomona_ng pomona_sdp CLI11::CLI11 PkgConfig::sndfile)
