#!/bin/sh
# Usage: /ABSOLUTE/PATH/run_ccache.sh COMPILER ARGUMENT...
# Runs ccache so that checkouts at different paths share results, also with precompiled headers.
CCACHE_BASEDIR=${0%/scripts/*} CCACHE_NOHASHDIR=1 CCACHE_SLOPPINESS=pch_defines,time_macros \
  exec ccache "$@"
