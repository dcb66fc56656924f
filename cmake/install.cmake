# The installed tree has no absolute path, so it can be moved.
include(CMakePackageConfigHelpers)

install(TARGETS interlock_library EXPORT interlock_targets LIBRARY FILE_SET HEADERS)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/interlock)
install(EXPORT interlock_targets NAMESPACE interlock:: FILE interlockConfig.cmake
        DESTINATION ${package_directory})
write_basic_package_version_file(interlockConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/interlockConfigVersion.cmake DESTINATION ${package_directory})

cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}
           OUTPUT_VARIABLE relative_include_directory)
configure_file(cmake/interlock.pc.in interlock.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/interlock.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(FILES man/interlock.3 DESTINATION ${CMAKE_INSTALL_MANDIR}/man3)
# The layout is that of the source tree, so the relative links resolve.
install(DIRECTORY docs journal DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES CHANGELOG.md README.md DESTINATION ${CMAKE_INSTALL_DOCDIR})

if(INTERLOCK_BUILD_PROGRAM)
  # The program finds the plugin at ../lib/interlock, whatever CMAKE_INSTALL_LIBDIR is.
  install(TARGETS interlock_cli interlock-bench interlock-check interlock-demo
          RUNTIME DESTINATION bin)
  set_target_properties(interlock-demo PROPERTIES INSTALL_RPATH $ORIGIN/../${CMAKE_INSTALL_LIBDIR})
  install(TARGETS interlock_disk_plugin LIBRARY DESTINATION lib/interlock)
  install(TARGETS interlock_sqlite LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR})
  set_target_properties(interlock_sqlite PROPERTIES INSTALL_RPATH $ORIGIN)
  install(FILES man/interlock.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
  file(GLOB systemd_units CONFIGURE_DEPENDS deploy/*.service deploy/*/*.service)
  install(FILES deploy/prometheus/alerts.yml deploy/grafana/dashboard.json
          DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
  install(FILES ${systemd_units} DESTINATION lib/systemd/system)
endif()
