//! Compiles the `.proto` files with protox, so that the build needs no system `protoc`.

const PROTO_DIRECTORY: &str = "../../proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let descriptors = protox::compile(["kiravale/v1/ledger.proto"], [PROTO_DIRECTORY])?;
    let serde_attributes = r#"#[derive(serde::Serialize)] #[serde(rename_all = "snake_case")]"#;
    tonic_prost_build::configure()
        .bytes(".")
        .enum_attribute(".kiravale.v1.Phase", serde_attributes)
        .enum_attribute(".kiravale.v1.RefusalReason", serde_attributes)
        .compile_fds(descriptors)?;
    Ok(())
}
