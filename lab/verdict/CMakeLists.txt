pomona_add_library(lab_verdict lab_traffic lab_node Boost::json)
