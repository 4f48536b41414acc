pomona_add_library(pomona_common Boost::headers fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set
  absl::strings PkgConfig::sodium Threads::Threads)
