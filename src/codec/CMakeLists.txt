pkg_check_modules(codecs REQUIRED IMPORTED_TARGET GLOBAL opus opencore-amrnb opencore-amrwb vo-amrwbenc speexdsp)
pomona_add_library(pomona_codec pomona_audio PkgConfig::codecs)
