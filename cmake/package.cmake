# The Debian package: the programs, the service, the documentation, and cmake/client_library.cmake.
install(TARGETS slotkv slotkv-server slotkv-bench slotkv-check)
install(DIRECTORY docs journal DESTINATION share/doc/slotkv)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/slotkv)
install(DIRECTORY benchmarks/workloads packaging/container packaging/monitoring
        DESTINATION share/slotkv)
install(DIRECTORY examples DESTINATION share/slotkv PATTERN __pycache__ EXCLUDE PATTERN build EXCLUDE)
# These two are outside the prefix, so `cmake --install` omits them.
install(FILES packaging/slotkv.service DESTINATION /lib/systemd/system
        COMPONENT service EXCLUDE_FROM_ALL)
install(FILES packaging/slotkv.toml.example DESTINATION /etc/slotkv
        COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "slotkv maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated key-value store for data larger than memory")
set(CPACK_PACKAGE_DESCRIPTION
    "The server, the administration tool, the load generator and the C++ client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/*)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, procps")  # The service's reload runs kill.
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
set(CPACK_STRIP_FILES ON)
include(CPack)
