//! Times one vote certificate with Ed25519 and with BLS12-381, at several validator counts.

use std::time::Instant;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{AggregateSignature, SecretKey as BlsKey};
use kiravale_types::{SecretKey, SignatureBatch};

const DOMAIN: &str = "benchmark";
const MESSAGE: [u8; 81] = [7; 81];

/// Returns the lowest time of 200 calls, in microseconds.
fn measure_us<T>(run: impl Fn() -> T) -> u128 {
    let measure_once = |_| {
        let start = Instant::now();
        std::hint::black_box(run());
        start.elapsed().as_micros()
    };
    (0..200).map(measure_once).min().unwrap_or_default()
}

fn main() {
    for quorum in [21, 31, 67, 100] {
        let framed = [&[DOMAIN.len() as u8], DOMAIN.as_bytes(), &MESSAGE].concat();
        let keys: Vec<_> = (0..quorum).map(|_| SecretKey::generate()).collect();
        let votes: Vec<_> =
            keys.iter().map(|key| (key.get_public_key(), key.sign(&framed))).collect();
        let sign_us = measure_us(|| keys[0].sign(&framed));
        let verify_us = measure_us(|| {
            let mut batch = SignatureBatch::default();
            votes.iter().for_each(|(key, signature)| batch.push(key, DOMAIN, &MESSAGE, signature));
            assert!(batch.verify_all());
        });
        println!("{quorum} Ed25519 votes: sign {sign_us} us, verify {verify_us} us");

        let domain = DOMAIN.as_bytes();
        let keys: Vec<_> =
            (0..quorum).map(|seed| BlsKey::key_gen(&[seed; 32], &[]).unwrap()).collect();
        let public_keys: Vec<_> = keys.iter().map(BlsKey::sk_to_pk).collect();
        let public_keys: Vec<_> = public_keys.iter().collect();
        let votes: Vec<_> =
            keys.iter().map(|key| key.sign(&MESSAGE, domain, &[]).compress()).collect();
        let votes: Vec<_> = votes.iter().map(|vote| &vote[..]).collect();
        let aggregate =
            || AggregateSignature::aggregate_serialized(&votes, false).unwrap().to_signature();
        let (sign_us, signature) =
            (measure_us(|| keys[0].sign(&MESSAGE, domain, &[])), aggregate());
        let aggregate_us = measure_us(aggregate);
        let verify_us = measure_us(|| {
            let result = signature.fast_aggregate_verify(true, &MESSAGE, domain, &public_keys);
            assert_eq!(result, BLST_SUCCESS);
        });
        println!(
            "{quorum} BLS votes: sign {sign_us} us, aggregate {aggregate_us} us, verify {verify_us} us"
        );
    }
}
