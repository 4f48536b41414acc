find_package(Boost 1.81 REQUIRED COMPONENTS url)
pomona_add_library(pomona_net pomona_common Boost::url OpenSSL::SSL)
