# `cpack --config build/CPackConfig.cmake -B dist` writes dist/interlock_VERSION_ARCHITECTURE.deb.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Interlock developers <interlock@example.org>"
    CACHE STRING "Maintainer of the Debian package")
set(CPACK_PACKAGE_DESCRIPTION
    "Contains the interlock command, the disk service, libinterlock with its
C and C++ headers, and the SQLite extension.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
# dpkg-shlibdeps adds the shared libraries. `interlock disk` executes nbdkit, and replaces functions
# that are no part of its plugin interface. So the package needs the series that it was built with.
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
string(REGEX MATCH "^[0-9]+\\.[0-9]+" nbdkit_series "${nbdkit_VERSION}")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "nbdkit (>= ${nbdkit_series}), nbdkit (<< ${nbdkit_series}.999)")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "pkgconf, redis-tools, sqlite3")

# CPack's own shlibs generator warns about the nbdkit plugin, which has no soname.
get_target_property(soversion interlock_library SOVERSION)
file(CONFIGURE OUTPUT debian/shlibs
     CONTENT "libinterlock ${soversion} interlock (>= ${PROJECT_VERSION})\n")
file(CONFIGURE OUTPUT debian/triggers CONTENT "activate-noawait ldconfig\n")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_BINARY_DIR}/debian/shlibs
                                       ${PROJECT_BINARY_DIR}/debian/triggers)
include(CPack)
