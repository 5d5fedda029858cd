//! Compiles the `.proto` files with protox, so that the build needs no system `protoc`.

const PROTO_DIRECTORY: &str = "../../proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let mut compiler = protox::Compiler::new([PROTO_DIRECTORY])?;
    compiler
        .include_source_info(true)
        .include_imports(true)
        .open_files(["kiravale/v1/ledger.proto", "kiravale/v1/governance.proto"])?;
    let descriptor_path = std::env::var("OUT_DIR")? + "/descriptors.bin";
    std::fs::write(descriptor_path, compiler.encode_file_descriptor_set())?;
    let serde_attributes = r#"#[derive(serde::Serialize)] #[serde(rename_all = "snake_case")]"#;
    tonic_prost_build::configure()
        .bytes(".")
        .enum_attribute(".kiravale.v1.RefusalReason", serde_attributes)
        .enum_attribute(".kiravale.v1.RejectionReason", serde_attributes)
        .compile_fds(compiler.file_descriptor_set())?;
    Ok(())
}
