pomona_add_library(pomona_api pomona_failover pomona_net pomona_records pomona_rules Boost::json Boost::url OpenSSL::SSL)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page_style.css status_page.html status_page.js)
file(READ page_style.css page_style)
file(READ status_page.html status_page_html)
string(CONFIGURE "${status_page_html}" status_page_html @ONLY)
file(READ status_page.js status_page_script)
configure_file(status_page.hpp.in status_page.hpp @ONLY)
target_include_directories(pomona_api PRIVATE ${PROJECT_BINARY_DIR}/src)
