pomona_add_library(pomona_ctl pomona_config pomona_net Boost::json Boost::url CLI11::CLI11 absl::time)
