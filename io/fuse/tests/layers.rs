#[test]
fn imports_run_one_way() {
    baton_layers::Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}
