pkg_check_modules(audio REQUIRED IMPORTED_TARGET GLOBAL spandsp sndfile samplerate)
pomona_add_library(lab_engine pomona_engine lab_node lab_segment lab_traffic PkgConfig::audio)
