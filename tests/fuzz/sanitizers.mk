.PHONY: fuzz build-asan build-tsan test-asan test-tsan

FUZZ_SECONDS ?= 300
# parser, codec or tls
FUZZER ?= parser
SANITIZED_TESTS ?= test

fuzz:
	$(MAKE) build-all BUILD=build-fuzz COMPILER=clang++ SANITIZE=fuzzer-no-link,address,undefined TARGET=$(FUZZER)_fuzzer
	mkdir -p build-fuzz/$(FUZZER)-corpus
	cd build-fuzz && bin/$(FUZZER)_fuzzer -fork=$(JOBS) -max_total_time=$(FUZZ_SECONDS) -max_len=8192 $(FUZZER)-corpus

build-asan test-asan: SANITIZE = address,undefined
build-tsan test-tsan: SANITIZE = thread
build-asan build-tsan:
	$(MAKE) build-all BUILD=$@ SANITIZE=$(SANITIZE)

# The model of etcd restarts has one thread and no product I/O, and takes minutes when it is instrumented.
test-asan test-tsan: export GTEST_FILTER = -*StartupModel*
# The nodes of a cluster run in the background, so their reports go to files, and any file is a failure.
test-asan test-tsan: REPORTS = $(CURDIR)/build-$(@:test-%=%)/reports
test-asan test-tsan:
	rm -rf $(REPORTS) && mkdir -p $(REPORTS)
	ASAN_OPTIONS=log_path=$(REPORTS)/asan UBSAN_OPTIONS=log_path=$(REPORTS)/ubsan:print_stacktrace=1 \
	  LSAN_OPTIONS=suppressions=$(CURDIR)/tests/fuzz/lsan-suppressions.txt:print_suppressions=0 \
	  TSAN_OPTIONS=log_path=$(REPORTS)/tsan:suppressions=$(CURDIR)/tests/fuzz/tsan-suppressions.txt \
	  SPARSEFS_TEST_SANITIZER=$(SANITIZE) $(MAKE) $(SANITIZED_TESTS) BUILD=build-$(@:test-%=%) SANITIZE=$(SANITIZE); \
	  status=$$?; find $(REPORTS) -type f -exec head --verbose --lines 200 {} +; exit $$status
	@! ls $(REPORTS) | grep .
