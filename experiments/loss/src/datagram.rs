//! Encrypted datagrams with parity, sent with one segmentation-offloaded call per message. There
//! are no acknowledgements, retransmissions or congestion control, and the key is a constant.

use std::collections::HashMap;
use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};

use anyhow::Result;
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use quinn::udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;

use crate::{Arrivals, Options};

/// Link (2 bytes), sequence number (4), shard index (1), data shard count (1) and padding.
const HEADER_BYTES: usize = 12;
const TAG_BYTES: usize = 16;
const MAX_SHARD_BYTES: usize = 1448 - HEADER_BYTES - TAG_BYTES;

pub fn bind_socket(address: SocketAddr) -> Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(8 << 20)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(8 << 20)?;
    Ok(socket)
}

fn create_key() -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap())
}

fn compute_xor<'a>(mut shards: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut parity = shards.next().unwrap().to_vec();
    for shard in shards {
        parity.iter_mut().zip(shard).for_each(|(sum, byte)| *sum ^= byte);
    }
    parity
}

pub async fn run_sender(options: &Options) -> Result<()> {
    let socket = bind_socket(([0; 4], 0).into())?;
    let (state, key) = (UdpSocketState::new((&socket).into())?, create_key());
    let mut contents = Vec::new();
    let send = |link: usize, sequence: usize, mut message: Vec<u8>| {
        let data_count = message.len().div_ceil(MAX_SHARD_BYTES);
        let shard_bytes = message.len().div_ceil(data_count).next_multiple_of(2);
        message.resize(data_count * shard_bytes, 0);
        let data = message.chunks(shard_bytes);
        let parity = match options.parity_count {
            0 => vec![],
            1 => vec![compute_xor(data.clone())],
            count => reed_solomon_simd::encode(data_count, count, data.clone()).unwrap(),
        };
        contents.clear();
        for (index, shard) in data.chain(parity.iter().map(Vec::as_slice)).enumerate() {
            let mut header = [0; HEADER_BYTES];
            header[..2].copy_from_slice(&(link as u16).to_le_bytes());
            header[2..6].copy_from_slice(&(sequence as u32).to_le_bytes());
            (header[6], header[7]) = (index as u8, data_count as u8);
            contents.extend_from_slice(&header);
            let start = contents.len();
            contents.extend_from_slice(shard);
            let nonce = Nonce::assume_unique_for_key(header);
            let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut contents[start..]);
            contents.extend_from_slice(tag.unwrap().as_ref());
        }
        let segment_size = Some(HEADER_BYTES + shard_bytes + TAG_BYTES);
        let (destination, contents) = (options.address, &contents[..]);
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        if let Err(error) = state.try_send((&socket).into(), &transmit) {
            eprintln!("sendmsg failed: {error}");
        }
    };
    options.send_messages(send).await;
    Ok(())
}

pub async fn run_receiver(options: &Options, arrivals: Arrivals) -> Result<()> {
    let socket = bind_socket(options.address)?;
    let (state, key) = (UdpSocketState::new((&socket).into())?, create_key());
    let socket = tokio::net::UdpSocket::from_std(socket)?;
    let mut storage = vec![0; BATCH_SIZE << 16];
    let mut metadata = [RecvMeta::default(); BATCH_SIZE];
    let mut partial_messages = HashMap::<[u8; 6], Vec<(usize, Vec<u8>)>>::new();
    loop {
        let mut buffers: Vec<_> = storage.chunks_mut(1 << 16).map(IoSliceMut::new).collect();
        let receive = || state.recv((&socket).into(), &mut buffers, &mut metadata);
        let count = socket.async_io(Interest::READABLE, receive).await?;
        for (buffer, meta) in buffers.iter_mut().zip(&metadata).take(count) {
            for datagram in buffer[..meta.len].chunks_mut(meta.stride) {
                let (header, sealed) = datagram.split_first_chunk_mut::<HEADER_BYTES>().unwrap();
                let (index, data_count) = (header[6] as usize, header[7] as usize);
                let id = header[..6].try_into()?;
                // Data shards are sent first, so a parity shard with no entry is redundant.
                if index >= data_count && data_count > 2 && !partial_messages.contains_key(&id) {
                    continue;
                }
                let nonce = Nonce::assume_unique_for_key(*header);
                let shard = key.open_in_place(nonce, Aad::empty(), sealed)?;
                let shards = partial_messages.entry(id).or_default();
                shards.push((index, shard.to_vec()));
                if shards.len() == data_count {
                    let shards = partial_messages.remove(&id).unwrap();
                    arrivals.record_message(&decode_message(shards, options.parity_count)?);
                }
            }
        }
    }
}

fn decode_message(shards: Vec<(usize, Vec<u8>)>, parity_count: usize) -> Result<Vec<u8>> {
    let data_count = shards.len();
    let (mut data, parity): (Vec<_>, Vec<_>) =
        shards.into_iter().partition(|(index, _)| *index < data_count);
    if !parity.is_empty() && parity_count == 1 {
        let missing = (0..).find(|index| data.iter().all(|shard| shard.0 != *index)).unwrap();
        let shard = compute_xor(data.iter().chain(&parity).map(|shard| &shard.1[..]));
        data.push((missing, shard));
    } else if !parity.is_empty() {
        let parity = parity.into_iter().map(|(index, shard)| (index - data_count, shard));
        data.extend(reed_solomon_simd::decode(data_count, parity_count, data.clone(), parity)?);
    }
    data.sort_by_key(|shard| shard.0);
    Ok(data.into_iter().map(|shard| shard.1).collect::<Vec<_>>().concat())
}
