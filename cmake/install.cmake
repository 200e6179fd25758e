# Two components: `hexad` is the binary with its units, and `library` is the volume library with a CMake package.
include(CMakePackageConfigHelpers)

install(TARGETS hexad COMPONENT hexad)
install(FILES packaging/cluster.toml packaging/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/hexad COMPONENT hexad)
# The layout is the repository's, so that the links between these files resolve.
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT hexad)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT hexad)
install(FILES packaging/systemd/hexad.sysusers DESTINATION lib/sysusers.d RENAME hexad.conf COMPONENT hexad)
set(unit_template packaging/systemd/hexad.service.in)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${unit_template})
file(READ ${unit_template} template)
foreach(kind etcd storage controller server proxy)
  # systemd stops units in the reverse of their start order, and a clean stop needs etcd.
  set(target hexad-etcd.target)
  set(ordering $<IF:$<STREQUAL:${kind},etcd>,Before,After>=${target})
  string(CONFIGURE "${template}" unit @ONLY)
  file(GENERATE OUTPUT systemd/hexad-${kind}@.service CONTENT "${unit}")
  install(FILES ${PROJECT_BINARY_DIR}/systemd/hexad-${kind}@.service DESTINATION lib/systemd/system COMPONENT hexad)
endforeach()
install(FILES packaging/systemd/hexad-etcd.target DESTINATION lib/systemd/system COMPONENT hexad)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/hexad)
foreach(layer IN LISTS HEXAD_LIBRARY_LAYERS)
  set_target_properties(hexad_${layer} PROPERTIES EXPORT_NAME ${layer})
  target_compile_features(hexad_${layer} INTERFACE cxx_std_20)
  install(TARGETS hexad_${layer} EXPORT hexad COMPONENT library INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/hexad)
endforeach()
install(DIRECTORY src/runtime src/protocol src/rpc src/metadata
                  ${HEXAD_GENERATED_DIRECTORY}/protocol ${HEXAD_GENERATED_DIRECTORY}/metadata
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/hexad COMPONENT library
        FILES_MATCHING PATTERN "*.h" PATTERN host EXCLUDE PATTERN system EXCLUDE PATTERN injected_bug.h EXCLUDE)
install(FILES src/volume/cluster_volume.h src/volume/volume.h src/volume/volume_options.h
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/hexad/volume COMPONENT library)
install(EXPORT hexad NAMESPACE hexad:: FILE hexad-targets.cmake DESTINATION ${package_directory} COMPONENT library)
write_basic_package_version_file(hexad-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/hexad-config.cmake cmake/dependencies.cmake ${PROJECT_BINARY_DIR}/hexad-config-version.cmake
        DESTINATION ${package_directory} COMPONENT library)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/hexad COMPONENT library)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Hexad maintainers")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Relational database on storage with six copies in three sites")
set(CPACK_STRIP_FILES OFF)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE zstd)
set(CPACK_DEBIAN_HEXAD_PACKAGE_NAME hexad)
set(CPACK_DEBIAN_HEXAD_PACKAGE_SECTION database)
set(CPACK_DEBIAN_HEXAD_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_HEXAD_PACKAGE_DEPENDS "etcd-server (>= 3.4), systemd | systemd-standalone-sysusers, tzdata")
set(CPACK_DEBIAN_HEXAD_PACKAGE_RECOMMENDS "iproute2, nftables, postgresql-client, rsync")
set(CPACK_DEBIAN_HEXAD_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libhexad-dev)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libdevel)
string(JOIN ", " CPACK_DEBIAN_LIBRARY_PACKAGE_DEPENDS
  libabsl-dev libboost-context1.81-dev libfmt-dev libisal-dev liblz4-dev libprotobuf-dev libspdlog-dev libssl-dev
  liburing-dev nlohmann-json3-dev pkgconf prometheus-cpp-dev)
include(CPack)
