pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pomona_add_library(pomona_relay pomona_api pomona_config pomona_control pomona_dataplane pomona_failover
  pomona_ng pomona_port pomona_witness CLI11::CLI11 PkgConfig::prometheus PkgConfig::systemd)
target_compile_definitions(pomona_relay PUBLIC POMONA_VERSION="${PROJECT_VERSION}")
