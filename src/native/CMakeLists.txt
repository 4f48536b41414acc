pomona_add_library(pomona_native pomona_service pomona_config)

# bcg729 is under GPL-3, and so then is the pomona-engine executable. No other program links it.
option(POMONA_G729 "Build pomona-engine with G.729" ON)
if(POMONA_G729)
  pkg_check_modules(bcg729 REQUIRED IMPORTED_TARGET GLOBAL libbcg729)
  target_compile_definitions(pomona_native PUBLIC POMONA_G729)
  target_link_libraries(pomona_native PRIVATE PkgConfig::bcg729)
endif()

pomona_add_program(pomona-engine pomona_native pomona_allocator CLI11::CLI11)
target_compile_definitions(pomona-engine PRIVATE POMONA_VERSION="${PROJECT_VERSION}")
