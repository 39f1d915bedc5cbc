# A project that uses the installed client library: cmake -B build && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(table_example LANGUAGES CXX)

find_package(slotkv REQUIRED)

add_executable(table_example main.cc)
target_link_libraries(table_example PRIVATE slotkv::client)
