pomona_add_library(lab_channel lab_node pomona_net Boost::json)
