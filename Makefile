BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
PREFIX ?= /usr/local
PYTHON := /usr/bin/python3
CXX_FILES = $(shell find src lab tests benchmarks -name '*.cpp' -o -name '*.hpp')
PYTHON_FILES = $(shell find tools tests benchmarks -name '*.py')
# Tests need no annotations.
TYPED_PYTHON_FILES = $(shell find tools tests/audit benchmarks -name '*.py' ! -name 'test_*' ! -name conftest.py)
CORE_COUNT := $(shell nproc)
FUZZ_SECONDS ?= 600
# With relative paths in its keys, ccache shares objects between checkouts.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.NOTPARALLEL:
.PHONY: build dependencies configure build-all test-dependencies test unit-test system-test mutation-test \
  previous-release debian-kernel-test sanitize-address sanitize-thread fuzz demo package install lint format

build: configure
	cmake --build $(BUILD_DIRECTORY) --target pomona pomona-engine pomona-lab

dependencies:
	@tools/install-packages tools/packages/build.txt

configure: dependencies
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_OPTIONS)

build-all: configure
	cmake --build $(BUILD_DIRECTORY)

test-dependencies:
	@tools/install-packages tools/packages/*.txt

test: unit-test system-test

unit-test: test-dependencies build-all
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $$(( ($(CORE_COUNT) + 1) / 2 )) $(CTEST_OPTIONS)
	@grep -h -A1 ': Skipped$$' $(BUILD_DIRECTORY)/Testing/Temporary/LastTest.log || true

# Each test starts a whole cluster and checks real deadlines, so they run one at a time. On a virtual machine,
# concurrent clusters stall each other even on separate CPUs.
system-test: test-dependencies build previous-release
	POMONA_BIN_DIRECTORY=$(BUILD_DIRECTORY)/bin PYTHONPATH=tests/support $(PYTHON) -m pytest -ra --durations=5 \
	  -p host_contention tests/system tests/audit

# Releases 0.2.0 and 0.3.0, for the upgrade tests.
previous-release: dependencies
	tools/build-previous-release $(BUILD_DIRECTORY)/previous-release be5dbd4 pomona pomona-lab
	tools/build-previous-release $(BUILD_DIRECTORY)/release-0.3.0 a9708fcf pomona pomona-engine pomona-lab

mutation-test: dependencies
	tools/check_mutations.py $(BUILD_DIRECTORY)/mutations

# Needs root.
debian-kernel-test: build-all
	tools/run-on-debian-kernel sh -ec \
	  "$(BUILD_DIRECTORY)/tests/port/port_test --gtest_filter='*Xdp*:EmulatedNic*'; \
	   $(BUILD_DIRECTORY)/tests/dataplane/dataplane_test --gtest_filter='*KernelForwarding*'"

sanitize-address: SANITIZERS = address,undefined
sanitize-thread: SANITIZERS = thread
sanitize-address sanitize-thread:
	$(MAKE) unit-test BUILD_DIRECTORY=build-$@ CMAKE_OPTIONS=-DPOMONA_SANITIZERS=$(SANITIZERS) \
	  CTEST_OPTIONS='--label-exclude model'

fuzz: test-dependencies
	CC=clang-16 CXX=clang++-16 $(MAKE) configure BUILD_DIRECTORY=build-fuzz \
	  CMAKE_OPTIONS='-DPOMONA_FUZZ=ON -DPOMONA_SANITIZERS=address,undefined'
	cmake --build build-fuzz --target fuzzers
	tools/run-fuzzers build-fuzz/fuzz $(FUZZ_SECONDS)

demo: build
	$(BUILD_DIRECTORY)/bin/pomona-lab demo

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake
	rm -r $(BUILD_DIRECTORY)/packages/_CPack_Packages

# The default location also gets the services' user and /etc/pomona.
install: build
	DESTDIR='$(DESTDIR)' cmake --install $(BUILD_DIRECTORY) --prefix '$(PREFIX)'
	[ '$(DESTDIR)$(PREFIX)' != /usr/local ] || packaging/debian/postinst configure

lint: test-dependencies build-all
	$(PYTHON) -m flake8 $(PYTHON_FILES)
	$(PYTHON) -m mypy --strict $(TYPED_PYTHON_FILES)
	clang-format-16 --dry-run --Werror $(CXX_FILES)
	run-clang-tidy-16 -quiet -p $(BUILD_DIRECTORY) -extra-arg=-Wno-unknown-warning-option '\.cpp$$'

format:
	clang-format-16 -i $(CXX_FILES)
