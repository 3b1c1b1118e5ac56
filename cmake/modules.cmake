# The modules, and the others whose headers each may include besides common and platform. Every build
# runs this script, which fails on any other include. A module may name only modules above it, so
# the dependencies have no cycle.
cmake_minimum_required(VERSION 3.25)
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root_directory)
file(GLOB undeclared_directories RELATIVE ${root_directory} ${root_directory}/src/*)

macro(check_module directory)
  list(REMOVE_ITEM undeclared_directories ${directory})
  get_filename_component(name ${directory} NAME)
  foreach(dependency ${ARGN})
    if(NOT dependency IN_LIST declared_names)
      message(SEND_ERROR "module=${name} names dependency=${dependency} before its declaration")
    endif()
  endforeach()
  list(APPEND declared_names ${name})
  string(JOIN | allowed_names common platform ${name} ${ARGN})
  file(GLOB_RECURSE paths ${root_directory}/${directory}/*.h ${root_directory}/${directory}/*.cpp)
  foreach(path IN LISTS paths)
    file(STRINGS ${path} includes REGEX [[^#include "]])
    list(FILTER includes EXCLUDE REGEX "^#include .(${allowed_names})/")
    if(includes)
      message(SEND_ERROR "${path}: cmake/modules.cmake does not allow ${includes}")
    endif()
  endforeach()
endmacro()

check_module(src/common)
check_module(src/platform)
check_module(src/alert)
check_module(src/binding)
check_module(src/call_policy)
check_module(src/http)
check_module(src/metrics http)
check_module(src/pcap)
check_module(src/process_hooks)
check_module(src/resources)
check_module(src/roster)
check_module(src/store)
check_module(src/test_target)
check_module(src/tls)

# Between hosts.
check_module(src/directive alert roster)
check_module(src/overlay alert)
check_module(src/transport roster tls)
check_module(src/enrolment overlay roster transport)

# From an alert to a filter.
check_module(src/sandbox binding call_policy tls)
check_module(src/effects binding call_policy sandbox)
check_module(src/execution_filter call_policy effects sandbox)
check_module(src/filter execution_filter)
check_module(src/trace filter sandbox)
check_module(src/derivation filter trace)
check_module(src/verifier alert binding call_policy derivation effects execution_filter filter
  sandbox trace)
check_module(src/worker alert call_policy effects filter resources sandbox verifier)

# Around the live service.
check_module(src/tls_hooks execution_filter process_hooks sandbox)
check_module(src/network_hooks process_hooks tls_hooks)
check_module(src/supervisor call_policy effects execution_filter sandbox)
check_module(src/launcher sandbox supervisor)
check_module(src/screening binding call_policy execution_filter resources sandbox tls)
check_module(src/guard binding filter network_hooks screening tls tls_hooks)
check_module(src/observer effects execution_filter guard network_hooks process_hooks resources
  sandbox supervisor tls_hooks)
check_module(src/detector binding call_policy effects guard verifier worker)

# Configuration, wiring and commands.
check_module(src/config alert call_policy detector guard overlay roster supervisor tls)
check_module(src/loader alert config network_hooks observer process_hooks tls_hooks)
check_module(src/discovery alert loader observer)
check_module(src/adoption alert config discovery loader sandbox supervisor)
check_module(src/conversion adoption config loader)
check_module(src/report alert roster)
check_module(src/agent alert config detector directive enrolment effects filter guard launcher
  loader network_hooks observer overlay resources roster sandbox screening store supervisor
  transport verifier worker)
check_module(src/console agent http overlay report roster)
check_module(src/cli adoption agent alert config console directive enrolment loader metrics pcap
  report roster sandbox supervisor)

# Drills and simulation.
check_module(scenario)
check_module(sim alert overlay report scenario transport)
list(APPEND declared_names toys)
check_module(drill agent alert config loader report sandbox scenario screening sim supervisor
  tls_hooks toys transport worker)

if(undeclared_directories)
  message(SEND_ERROR "cmake/modules.cmake does not declare ${undeclared_directories}")
endif()
