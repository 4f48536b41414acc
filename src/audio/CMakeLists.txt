pkg_check_modules(audio REQUIRED IMPORTED_TARGET GLOBAL spandsp sndfile libmpg123 samplerate)
pomona_add_library(pomona_audio pomona_net pomona_call_proto PkgConfig::audio)
