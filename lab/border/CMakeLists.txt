pomona_add_library(lab_border lab_traffic lab_node lab_segment pomona_net pomona_ng Boost::json)
