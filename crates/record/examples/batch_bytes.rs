//! Prints the bytes an update that each codec takes, the bits of each part, and the time to encode and decode.
//!
//! Usage: `batch_bytes FILE [UPDATES...]`. `floodline-lab batches` writes the file. Each number is a distance between
//! key frames to try, in updates: with 0, every batch decodes alone.

use std::error::Error;
use std::time::{Duration, Instant};

use floodline_record::{Coder, Costs, Digests, Update, pack, unpack};

/// Each stream's batches.
type Streams = Vec<Vec<Vec<Update>>>;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let file = arguments.next().ok_or("give a file that `floodline-lab batches` wrote")?;
    let streams: Streams = postcard::from_bytes(&std::fs::read(file)?)?;
    let batches = || streams.iter().flatten();
    let count = batches().map(Vec::len).sum::<usize>() as f64;
    let digests = 12.0 * batches().flatten().filter(|update| update.body.is_some()).count() as f64 / count;
    println!("{count} updates in {} batches. Digests add {digests:.2} bytes to each figure.", batches().count());
    let show = |name: &str, bytes: f64, [encoding, decoding]: [Duration; 2]| {
        let each = |time: Duration| time.as_secs_f64() * 1e6 / count;
        println!("{name}: {bytes:.3} bytes, {:.1} us to encode, {:.1} us to decode", each(encoding), each(decoding));
    };

    let (mut bytes, mut times) = (0, [Duration::ZERO; 2]);
    for batch in batches() {
        let packed = timed(&mut times[0], || pack(batch.iter()));
        assert_eq!(timed(&mut times[1], || unpack(&packed))?, *batch);
        bytes += packed.len();
    }
    show("zstd columns", bytes as f64 / count - digests, times);

    for distance in arguments {
        let distance: usize = distance.parse()?;
        let (mut bytes, mut times, mut costs, mut memory) = (0, [Duration::ZERO; 2], Costs::new(), 0);
        for stream in &streams {
            let ([mut measurer, mut encoder, mut decoder], mut since_key) = (<[Coder; 3]>::default(), 0);
            for batch in stream {
                if since_key >= distance {
                    (measurer, encoder) = Default::default();
                }
                measurer.measure(batch, Digests::Omitted, Some(&mut costs));
                let packed = timed(&mut times[0], || encoder.encode(batch, Digests::Omitted));
                let decoded = timed(&mut times[1], || decoder.decode(&packed))?;
                assert!(decoded.len() == batch.len() && decoded.iter().zip(batch).all(|(a, b)| a.is_copy_of(b)));
                since_key = batch.len() + if Coder::is_key_frame(&packed) { 0 } else { since_key };
                (bytes, memory) = (bytes + packed.len(), memory.max(decoder.bytes()));
            }
        }
        show(&format!("key frames {distance} apart, model {} KB", memory >> 10), bytes as f64 / count, times);
        let parts = costs.iter().filter(|(_, bits)| **bits >= count / 200.0);
        println!("  bits:{}", parts.map(|(part, bits)| format!(" {part} {:.2}", bits / count)).collect::<String>());
    }
    Ok(())
}

#[expect(clippy::disallowed_methods, reason = "this example measures the library, and is no part of it")]
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}
