# Shortcuts over the CMake presets. Each target first installs the Debian packages that it lacks.
JOBS := $(shell scripts/count_jobs.sh)
FUZZ_SECONDS := 10
PORT_RANGE ?= 27000-29999

INSTALL := scripts/install_packages.sh
# Each integration test runs a cluster, which keeps several processors busy.
PYTEST = /usr/bin/python3 -m pytest --numprocesses=$(shell echo $$((($(JOBS) * 3 + 7) / 8))) \
	--dist=loadgroup --port-range=$(PORT_RANGE) --bin-directory=build/$(1)/bin \
	--basetemp=build/$(1)/integration $(PYTEST_FLAGS)
# The longest tests start first.
CLUSTER_TESTS := tests/fault tests/integration tests/compatibility
BUILD = cmake --preset $(1) --log-level=WARNING && cmake --build build/$(1) --parallel $(JOBS)
CTEST = ctest --test-dir build/$(1) --parallel $(JOBS) --output-on-failure --no-tests=error \
	--timeout 900
# The sanitizer builds omit what they do not run.
SMOKE_PROGRAMS := slotkv slotkv-server slotkv-bench
TESTS_asan := $(patsubst tests/unit/%/,%_test,$(wildcard tests/unit/*/)) slotkv-simulate \
	slotkv-simulate-backup
TESTS_tsan := base_test bench_test client_test frontend_test index_test io_test reader_test \
	replication_test server_test storage_test
LABELS_asan := unit|seeds
LABELS_tsan := unit
# UBSan needs free file descriptors to check a dynamic type, and this test exhausts them.
CTEST_FLAGS_asan := --exclude-regex AcceptsAgainAfterRunningOutOfDescriptors

.PHONY: build build-asan build-tsan build-fuzz demo test test-asan test-tsan fuzz lint format \
	package test-packages test-clients test-reproductions clean
.NOTPARALLEL:

build:
	@$(INSTALL) build
	$(call BUILD,release)

demo: build
	@scripts/demo.sh

test:
	@$(INSTALL) build test
	$(call BUILD,test)
	$(call CTEST,test)
	$(call PYTEST,test) $(CLUSTER_TESTS) tests/python

build-asan build-tsan: build-%:
	@$(INSTALL) build test clang
	$(call BUILD,$*) --target $(SMOKE_PROGRAMS) $(TESTS_$*)

test-asan test-tsan: test-%: build-%
	$(call CTEST,$*) --label-regex '$(LABELS_$*)' $(CTEST_FLAGS_$*)
	$(call PYTEST,$*) $(CLUSTER_TESTS) -m smoke

build-fuzz:
	@$(INSTALL) build clang
	$(call BUILD,fuzz)

fuzz: build-fuzz
	scripts/run_fuzzers.sh $(FUZZ_SECONDS) $(JOBS)

lint:
	@$(INSTALL) build test clang lint
	cmake --preset lint --log-level=WARNING
	scripts/lint.sh check $(JOBS)

format:
	@$(INSTALL) lint
	scripts/lint.sh format

package: build
	@$(INSTALL) package
	rm -rf build/packages build/wheel/lib.*
	cpack --config build/release/CPackConfig.cmake -B build/packages
	rm -r build/packages/_CPack_Packages
	CMAKE_CXX_COMPILER_LAUNCHER=$(CURDIR)/scripts/run_ccache.sh /usr/bin/python3 -m pip wheel \
		--no-build-isolation --no-deps --no-index --wheel-dir build/packages .

test-packages: package
	@$(INSTALL) test
	scripts/check_packages.sh --port-range=$(PORT_RANGE) $(PYTEST_FLAGS)

# Needs npm and micromamba, which fetch the clients, Valkey, NumPy 2, PyTorch and the file formats.
test-clients:
	@$(INSTALL) build test
	$(call BUILD,test) --target $(SMOKE_PROGRAMS) slotkv_python
	npm install --prefix build/clients --no-package-lock --no-audit --no-fund --ignore-scripts \
		ioredis5@npm:ioredis@5 ioredis6@npm:ioredis@6 node-redis4@npm:redis@4 \
		node-redis5@npm:redis@5 @valkey/valkey-glide@2
	micromamba create --yes --quiet --prefix $(CURDIR)/build/valkey --channel conda-forge \
		'valkey-server>=9' 'redis-py>=7'
	$(call PYTEST,test) tests/clients tests/integration/test_differential.py \
		--basetemp=build/test/clients --valkey-server=$(CURDIR)/build/valkey/bin/valkey-server
	micromamba create --yes --quiet --prefix $(CURDIR)/build/numpy2 --channel conda-forge \
		python=3.11 'numpy>=2' psutil pytest pytest-xdist redis-py 'pytorch=*=cpu_generic*' \
		pyarrow-core libparquet safetensors 'feast>=0.59'
	build/numpy2/bin/python -m pytest tests/frameworks tests/python/test_python_arguments.py \
		tests/python/test_python_tables.py tests/python/test_python_multi_table.py \
		--numprocesses=3 --dist=loadgroup --port-range=$(PORT_RANGE) --basetemp=build/test/numpy2 \
		$(PYTEST_FLAGS)

# Each script of an open bug gets four processors. Some need the clients of `make test-clients`.
test-reproductions:
	@$(INSTALL) build test proxy
	$(call BUILD,test) --target $(SMOKE_PROGRAMS) slotkv_python
	$(call PYTEST,test) tests/reproductions --numprocesses=$$((($(JOBS) + 3) / 4)) --dist=load \
		--basetemp=build/test/reproductions

clean:
	rm -rf build
