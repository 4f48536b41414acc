pomona_add_library(pomona_etcd pomona_net Boost::json)
