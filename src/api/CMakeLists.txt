find_package(Boost 1.81 REQUIRED COMPONENTS url GLOBAL)
pomona_add_library(pomona_api pomona_common pomona_call_proto Boost::json Boost::url OpenSSL::SSL)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html status_page.js)
file(READ status_page.html status_page_html)
file(READ status_page.js status_page_script)
configure_file(status_page.hpp.in status_page.hpp @ONLY)
target_include_directories(pomona_api PRIVATE ${PROJECT_BINARY_DIR}/src)
