find_library(PG_QUERY_LIBRARY pg_query REQUIRED)

hexad_add_library(sql
  SOURCES
    access/access_path.cc
    access/row_requester.cc
    access/table_codec.cc
    access/table_scanner.cc
    access/table_writer.cc
    access/table_writer_requests.cc
    catalog/catalog.cc
    catalog/system_views.cc
    catalog/table.cc
    copy_format.cc
    expression/binder.cc
    expression/binder_functions.cc
    expression/binder_operators.cc
    expression/coercion.cc
    expression/deparse.cc
    expression/expression.cc
    expression/functions.cc
    parser/identifier.cc
    parser/parser.cc
    parser/query_shape.cc
    parser/syntax.cc
    row_codec.cc
    session/portal.cc
    session/postgres_settings.cc
    session/session.cc
    session/session_registry.cc
    session/session_statement.cc
    session/settings.cc
    session/transaction_block.cc
    statements/alter_table.cc
    statements/copy.cc
    statements/copy_options.cc
    statements/create_index.cc
    statements/create_table.cc
    statements/delete.cc
    statements/drop.cc
    statements/feature_check.cc
    statements/insert.cc
    statements/planner.cc
    statements/row_buffer.cc
    statements/schema_change.cc
    statements/select.cc
    statements/select_sort_inputs.cc
    statements/select_stream.cc
    statements/session_commands.cc
    statements/update.cc
    statements/write_plan.cc
  PROTOS catalog.proto
  LIBRARIES hexad_engine absl::cleanup absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings
            protobuf::libprotobuf ${PG_QUERY_LIBRARY})
add_subdirectory(types)
