pomona_add_library(pomona_net pomona_common Boost::url OpenSSL::SSL)
