# Each program is an install component, and each component a Debian package.
foreach(program pomona pomona-engine pomona-lab)
  set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME ${program})
  install(PROGRAMS $<TARGET_FILE:${program}> TYPE BIN)
  # Symbol names stay, for profiles and stack traces.
  install(CODE "execute_process(COMMAND ${CMAKE_STRIP} --strip-debug
    \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/bin/${program}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME ${program})
endforeach()
foreach(program pomona pomona-lab)
  install(FILES debian/copyright DESTINATION share/doc/${program} COMPONENT ${program})
endforeach()
install(FILES debian/engine/copyright DESTINATION share/doc/pomona-engine COMPONENT pomona-engine)
install(DIRECTORY ../scenarios DESTINATION share/pomona-lab COMPONENT pomona-lab)
install(DIRECTORY ../docs/ DESTINATION share/doc/pomona COMPONENT pomona)
install(FILES ../CHANGELOG.md DESTINATION share/doc/pomona COMPONENT pomona)
install(DIRECTORY ../examples examples monitoring DESTINATION share/pomona COMPONENT pomona)

foreach(service relay agent witness guard engine)
  set(program pomona)
  set(command "pomona ${service}")
  if(service STREQUAL "engine")
    set(program pomona-engine)
    set(command ${program})
  endif()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS systemd/${service}.conf)
  file(READ systemd/${service}.conf service_settings)
  configure_file(systemd/service.in pomona-${service}.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pomona-${service}.service DESTINATION lib/systemd/system
    COMPONENT ${program})
endforeach()
install(FILES systemd/rtpengine.conf DESTINATION lib/systemd/system/rtpengine-daemon.service.d RENAME pomona.conf
  COMPONENT pomona)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_CONTACT "Pomona maintainers <pomona@example.invalid>")
set(CPACK_COMPONENTS_ALL pomona pomona-engine pomona-lab)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION comm)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_POMONA_PACKAGE_NAME pomona)
set(CPACK_DEBIAN_POMONA_DESCRIPTION "Carries live RTP calls through the failure of a relay or a media engine.")
set(CPACK_DEBIAN_POMONA_PACKAGE_DEPENDS "adduser, openssl, procps")
set(CPACK_DEBIAN_POMONA_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm)

set(CPACK_DEBIAN_POMONA-ENGINE_PACKAGE_NAME pomona-engine)
set(CPACK_DEBIAN_POMONA-ENGINE_DESCRIPTION "The media engine: bridges, transcodes, records and plays prompts.")
# For the services' user and /etc/pomona.
set(CPACK_DEBIAN_POMONA-ENGINE_PACKAGE_DEPENDS pomona)
set(CPACK_DEBIAN_POMONA-ENGINE_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/engine/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/engine/prerm)

set(CPACK_DEBIAN_POMONA-LAB_PACKAGE_NAME pomona-lab)
set(CPACK_DEBIAN_POMONA-LAB_DESCRIPTION "The lab: runs a cluster, injects faults and checks every packet.")
set(CPACK_DEBIAN_POMONA-LAB_PACKAGE_DEPENDS
  "pomona (= ${PROJECT_VERSION}), pomona-engine (= ${PROJECT_VERSION}), ethtool, iproute2, nftables")
include(CPack)
