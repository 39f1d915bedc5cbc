# The extension module. With links to the Python sources, build/PRESET/python is an importable package.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the module is built for")
find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS src/*.cc)
pybind11_add_module(slotkv_python NO_EXTRAS ${sources})
target_link_libraries(slotkv_python PRIVATE slotkv_bulk)
target_link_options(slotkv_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(slotkv_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY slotkv)

file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/slotkv)
file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} slotkv/*.*)
foreach(file ${files})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${file} ${CMAKE_CURRENT_BINARY_DIR}/${file} SYMBOLIC)
endforeach()

if(SLOTKV_BUILD_WHEEL)
  # The wheel carries its libraries, except those of the base system and OpenSSL, which needs the
  # system's security updates. DT_RPATH, unlike DT_RUNPATH, also applies to their dependencies.
  set_target_properties(slotkv_python PROPERTIES INSTALL_RPATH $ORIGIN/libraries)
  target_link_options(slotkv_python PRIVATE LINKER:--disable-new-dtags)
  install(TARGETS slotkv_python RUNTIME_DEPENDENCY_SET libraries LIBRARY DESTINATION .)
  install(RUNTIME_DEPENDENCY_SET libraries DESTINATION libraries
          PRE_EXCLUDE_REGEXES "^(ld-.*|lib(c|m|dl|rt|pthread|gcc_s|stdc..|ssl|crypto))\\.so")
  # The licences of those libraries. Abseil's file refers to the text of Apache-2.0.
  foreach(package libabsl-dev libeigen3-dev libfmt-dev libxxhash-dev nlohmann-json3-dev)
    file(REAL_PATH /usr/share/doc/${package}/copyright path)
    install(FILES ${path} DESTINATION libraries/licenses RENAME ${package}.txt)
  endforeach()
  install(FILES /usr/share/common-licenses/Apache-2.0 DESTINATION libraries/licenses)
endif()
