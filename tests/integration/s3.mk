.PHONY: test-s3 test-s3-sample

# Runs the integration tests with MinIO as every cluster's store. A test that needs store nodes is skipped.
test-s3:
	SPARSEFS_TEST_BACKEND=s3 $(MAKE) test-integration \
	  PYTEST_ARGUMENTS='$(S3_IGNORED_TESTS:%=--ignore-glob "*/test_%.py") $(PYTEST_ARGUMENTS)'

S3_IGNORED_TESTS := s3 s3_access store_nodes deployment package history_checker

# The part of test-s3 that CI runs.
test-s3-sample:
	$(MAKE) test-s3 PYTEST_ARGUMENTS='$(addprefix tests/integration/,$(S3_SAMPLE_TESTS))'

S3_SAMPLE_TESTS := semantics/test_truncation.py \
  maintenance/test_collection.py::test_retention_keeps_the_newest_revisions_readable \
  maintenance/test_collection.py::test_base_of_an_open_file_survives_until_its_last_close \
  maintenance/test_collection.py::test_uncommitted_upload_survives_even_if_garbage_has_the_same_hashes \
  maintenance/test_collection.py::test_backup_in_a_second_etcd_cluster_can_be_checked_and_deletes_nothing \
  maintenance/test_collection.py::test_good_copy_repairs_a_damaged_file_and_is_not_uploaded_over_an_intact_one \
  semantics/test_compression.py::test_weights_move_compressed_and_an_unchanged_rewrite_sends_none \
  semantics/test_compression.py::test_every_encoding_survives_edits_clones_and_reads_of_any_shape \
  semantics/test_peers.py::test_no_host_serves_more_than_two_copies \
  semantics/test_reads.py::test_reads_in_any_order_return_the_right_bytes
