# Shortcuts over the CMake presets. Each target first installs the Debian packages that it lacks.
JOBS := $(shell scripts/count_jobs.sh)
FUZZ_SECONDS := 10

INSTALL := scripts/install_packages.sh
# Each integration test runs a cluster, which keeps several processors busy.
PYTEST = /usr/bin/python3 -m pytest tests/integration tests/fault tests/compatibility \
	--numprocesses=$(shell echo $$((($(JOBS) + 5) / 6))) --dist=loadgroup \
	--bin-directory=build/$(1)/bin --basetemp=build/$(1)/integration $(PYTEST_FLAGS)
BUILD = cmake --preset $(1) --log-level=WARNING && cmake --build build/$(1) --parallel $(JOBS)
CTEST = ctest --test-dir build/$(1) --parallel $(JOBS) --output-on-failure --no-tests=error \
	--timeout 900
# The sanitizer builds omit what they do not run.
SMOKE_PROGRAMS := slotkv slotkv-server slotkv-bench
TESTS_asan := $(patsubst tests/unit/%/,%_test,$(wildcard tests/unit/*/)) slotkv-simulate
TESTS_tsan := base_test bench_test client_test frontend_test index_test io_test reader_test \
	replication_test server_test storage_test
LABELS_asan := unit|seeds
LABELS_tsan := unit
# UBSan needs free file descriptors to check a dynamic type, and this test exhausts them.
CTEST_FLAGS_asan := --exclude-regex AcceptsAgainAfterRunningOutOfDescriptors

.PHONY: build demo test test-asan test-tsan fuzz lint format package test-packages test-clients \
	clean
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
	$(call PYTEST,test) tests/python

test-asan test-tsan: test-%:
	@$(INSTALL) build test clang
	$(call BUILD,$*) --target $(SMOKE_PROGRAMS) $(TESTS_$*)
	$(call CTEST,$*) --label-regex '$(LABELS_$*)' $(CTEST_FLAGS_$*)
	$(call PYTEST,$*) -m smoke

fuzz:
	@$(INSTALL) build clang
	$(call BUILD,fuzz)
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
	CMAKE_CXX_COMPILER_LAUNCHER=ccache /usr/bin/python3 -m pip wheel --no-build-isolation \
		--no-deps --no-index --wheel-dir build/packages .

test-packages: package
	@$(INSTALL) test
	scripts/check_packages.sh $(PYTEST_FLAGS)

# Needs npm and micromamba, which fetch the clients, Valkey and NumPy 2.
test-clients:
	@$(INSTALL) build test
	$(call BUILD,test) --target $(SMOKE_PROGRAMS) slotkv_python
	npm install --prefix build/clients --no-package-lock --no-audit --no-fund --ignore-scripts \
		ioredis5@npm:ioredis@5 ioredis6@npm:ioredis@6 node-redis4@npm:redis@4 \
		node-redis5@npm:redis@5 @valkey/valkey-glide@2
	micromamba create --yes --quiet --prefix $(CURDIR)/build/valkey --channel conda-forge \
		'valkey-server>=9' 'redis-py>=7'
	/usr/bin/python3 -m pytest tests/clients tests/integration/test_differential.py \
		--basetemp=build/test/clients --valkey-server=$(CURDIR)/build/valkey/bin/valkey-server \
		$(PYTEST_FLAGS)
	micromamba create --yes --quiet --prefix $(CURDIR)/build/numpy2 --channel conda-forge \
		python=3.11 'numpy>=2' psutil pytest pytest-xdist redis-py
	build/numpy2/bin/python -m pytest tests/python/test_python_arguments.py \
		tests/python/test_python_tables.py tests/python/test_python_multi_table.py \
		--numprocesses=3 --dist=loadgroup --basetemp=build/test/numpy2 $(PYTEST_FLAGS)

clean:
	rm -rf build
