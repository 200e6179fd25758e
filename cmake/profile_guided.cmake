# Compiles the sources on a statement's path again for the executable `hexad`, with a profile and link-time
# optimization. The linker takes these objects instead of the libraries' own, which tests and the installed library use.
# Recursive code stays out, as inlining would enlarge its frames. See journal/decisions/profile_guided_build.md.
set(optimized_sources
  engine/btree/batch_descender.cc engine/btree/committer.cc engine/btree/node.cc engine/btree/node_edits.cc
  engine/btree/snapshot_reader.cc engine/btree/stamp_reset_log.cc engine/btree/tree_planner.cc
  engine/btree/tree_search.cc engine/btree/tree_writer.cc
  engine/cache/atomic_write.cc engine/cache/buffer_pool.cc engine/cache/snapshot_manager.cc engine/cache/undo_log.cc
  engine/cache/buffer_pool_cells.cc engine/cache/buffer_pool_partial.cc engine/cache/partial_frames.cc
  engine/cache/frame_pool.cc engine/cache/load_throttle.cc engine/cache/page_load.cc
  engine/locks/lock_reservation.cc engine/locks/row_locks.cc engine/locks/tree_locks.cc
  engine/transaction/deferred_locks.cc engine/transaction/key_prefetcher.cc engine/transaction/session_transaction.cc
  engine/transaction/session_transaction_commit.cc engine/transaction/session_transaction_locks.cc
  engine/transaction/session_transaction_reads.cc engine/transaction/session_speculative_reader.cc
  engine/transaction/write_set.cc
  protocol/partial_page.cc protocol/redo_operations.cc protocol/slotted_page.cc
  rpc/channel.cc rpc/reply_codes.cc rpc/session_frame.cc rpc/session_link.cc rpc/session_stream.cc
  runtime/synchronization.cc
  server/client_channel.cc server/commit_releaser.cc server/message_reader.cc server/output_queue.cc
  server/parameters.cc server/pipeline_prefetcher.cc server/query_processor.cc
  sql/access/table_codec.cc sql/access/table_scanner.cc sql/access/table_writer.cc sql/row_codec.cc
  sql/session/deferred_statements.cc sql/session/key_announcement.cc sql/session/plan_pool.cc sql/session/portal.cc
  sql/session/session.cc sql/session/statement_map.cc sql/session/statement_preparer.cc sql/session/transaction_block.cc
  sql/statements/delete.cc sql/statements/insert.cc sql/statements/update.cc sql/statements/write_plan.cc
  sql/types/text.cc sql/types/types.cc)
list(TRANSFORM optimized_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
set(profile_directory ${PROJECT_BINARY_DIR}/profile)

# Defines the object library `name` from those sources. The further arguments are compiler options.
function(hexad_add_profile_objects name)
  add_library(${name} OBJECT ${optimized_sources})
  target_link_libraries(${name} PRIVATE hexad_server)
  target_compile_options(${name} PRIVATE ${ARGN})
  target_compile_definitions(${name} PRIVATE HEXAD_PROFILE_GUIDED)
  # GCC derives the profile's path and the ids of local functions from these options, which both libraries share.
  foreach(source IN LISTS optimized_sources)
    file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${source})
    string(MAKE_C_IDENTIFIER ${relative_path} stem)
    set_source_files_properties(${source} PROPERTIES COMPILE_OPTIONS "-dumpdir;${profile_directory}/;-dumpbase;${stem}")
  endforeach()
  # ccache does not know those options, and clang-tidy gets the sources from the libraries.
  set_target_properties(${name} PROPERTIES CXX_COMPILER_LAUNCHER "" EXPORT_COMPILE_COMMANDS OFF)
endfunction()

add_subdirectory(tests/profile_training)
set(profile_stamp ${profile_directory}/complete)
add_custom_command(OUTPUT ${profile_stamp} DEPENDS profile_training COMMENT "Recording the profile"
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${profile_directory}
  COMMAND profile_training
  COMMAND ${CMAKE_COMMAND} -E touch ${profile_stamp})

# Without the last three options, code that the training runs rarely or never would be optimized for size.
set(profile_options -flto=auto -fno-plt -fprofile-use -fprofile-partial-training
                    --param=hot-bb-count-fraction=10000000 --param=hot-bb-count-ws-permille=1000)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # With a profile of the sizes, GCC copies with `rep movsq`, which is slower than the C library.
  list(APPEND profile_options -mstringop-strategy=libcall)
endif()
hexad_add_profile_objects(hexad_optimized ${profile_options})
set_source_files_properties(${optimized_sources} PROPERTIES OBJECT_DEPENDS ${profile_stamp})
target_sources(hexad PRIVATE $<TARGET_OBJECTS:hexad_optimized>)
# mold 1.10 tells the compiler that no library uses a function, and then extracts the library's duplicate of it.
target_link_options(hexad PRIVATE ${profile_options} -fuse-ld=bfd)
