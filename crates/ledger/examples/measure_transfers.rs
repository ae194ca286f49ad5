//! Prints the shortest of 300 times for each step of the first block of a file, except for the
//! signatures. The arguments are a genesis file and a block file.

use std::{error::Error, fs::File, hint::black_box, sync::Mutex, time::Instant};

use kiroa_ledger::Genesis;
use kiroa_types::{
    AccessSets, BlockReader, Cells, CompactRuntime, GenesisSource, Partitioning, Runtime,
    SlotState, Value,
};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, genesis_path, block_path] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected a genesis file and a block file".into());
    };
    let (genesis, state) = (Genesis::load(genesis_path)?, Mutex::new(Vec::new()));
    let partitioning = Partitioning::new(1).expect("1 is a power of two");
    genesis.emit_records(partitioning, 0, &|records| {
        state
            .lock()
            .expect("no holder panics")
            .extend_from_slice(records)
    });
    let block = BlockReader::new(File::open(block_path)?)?
        .next()
        .ok_or("the file has no block")??;
    let (ledger, context) = (genesis.ledger(), block.context());
    let (transactions, mut sets) = (
        Vec::from_iter(block.iter_transactions()),
        AccessSets::default(),
    );
    ledger.declare_accesses(context, &transactions, &mut sets);
    let mut state = state.into_inner()?;
    state.extend(
        sets.accesses
            .iter()
            .map(|access| (access.key, Value::ABSENT)),
    );
    state.sort_by_key(|(key, _)| *key);
    state.dedup_by_key(|(key, _)| *key);
    let find_cell = |key| state.partition_point(|(other, _)| *other < key) as u32;
    let indexes = Vec::from_iter(sets.accesses.iter().map(|access| find_cell(access.key)));
    let (mut records, mut offsets, mut shortest_ns) = (Vec::new(), vec![0], [u128::MAX; 3]);
    for _ in 0..300 {
        let mut cells = Cells::from_iter(state.iter().map(|(_, value)| *value));
        sets.accesses.clear();
        sets.ends.clear();
        records.clear();
        offsets.truncate(1);
        let started_at = Instant::now();
        ledger.declare_accesses(context, &transactions, &mut sets);
        let declared_at = Instant::now();
        for transaction in &transactions {
            ledger.append_record(context, transaction, true, &mut records);
            offsets.push(records.len());
        }
        let encoded_at = Instant::now();
        let runtime: &dyn CompactRuntime = black_box(&ledger);
        for (index, bounds) in offsets.windows(2).enumerate() {
            let range = sets.get_range(index);
            let slots = SlotState::new(&sets.accesses[range.clone()], &indexes[range], &mut cells);
            assert_eq!(
                slots.execute_record(runtime, context, &records[bounds[0]..bounds[1]]),
                0
            );
        }
        let times = [
            declared_at - started_at,
            encoded_at - declared_at,
            encoded_at.elapsed(),
        ];
        shortest_ns = std::array::from_fn(|step| shortest_ns[step].min(times[step].as_nanos()));
    }
    let [declare, encode, execute] = shortest_ns.map(|it| it as f64 / transactions.len() as f64);
    println!("ns per transaction: declare {declare:.1}  encode {encode:.1}  execute {execute:.1}");
    Ok(())
}
