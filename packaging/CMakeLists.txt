# The libraries under lib/talvik and the Python package have install rules in their own directories.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR}
  CALL install TARGETS talvik RUNTIME DESTINATION bin)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/talvik DESTINATION include)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/scenarios ${PROJECT_SOURCE_DIR}/monitoring
  DESTINATION share/talvik)
install(FILES cluster.toml 60-talvik.conf DESTINATION share/talvik)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal
  DESTINATION share/doc/talvik)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
  DESTINATION share/doc/talvik OPTIONAL)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION share/doc/talvik RENAME copyright)
install(SCRIPT install_units.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Talvik maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Event builder and filter farm")
set(CPACK_PACKAGE_DESCRIPTION
  "Builds events from detector fragments, selects them, and stores two copies.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4.21), etcd-server (<< 3.6)")
# For the network testbed and the Python package.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "iproute2, nftables, python3, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS prometheus)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
  ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
