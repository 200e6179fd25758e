hexad_add_test(backup_test
  SOURCES log_encoder_test.cc object_store_test.cc s3_store_test.cc sorted_run_test.cc ../runtime/test_support.cc
  LIBRARIES hexad_backup_service hexad_simulation)

# Separate, because it replaces functions of the C library.
hexad_add_test(directory_store_test
  SOURCES directory_store_test.cc ../runtime/test_support.cc
  LIBRARIES hexad_backup_service)
