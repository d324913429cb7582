//! `floodline-lab age`.

use std::path::PathBuf;

use clap::{Args, value_parser};
use floodline_lab::LabError;
use floodline_lab::ageing::{self, Ageing};

use crate::Threads;
use crate::progress::stop_on_ctrl_c;

#[derive(Args)]
pub struct Arguments {
    /// The folder for the table and its plots.
    #[arg(long)]
    out: PathBuf,
    /// The sizes of fleet to try.
    #[arg(long, default_value = "100,1000,4000", value_delimiter = ',', value_parser = value_parser!(u32).range(15..))]
    handhelds: Vec<u32>,
    #[arg(long, default_value_t = 60, value_parser = value_parser!(i64).range(1..=3650))]
    days: i64,
    /// To each of three busy records.
    #[arg(long, default_value_t = 100_000)]
    edits: usize,
    #[command(flatten)]
    threads: Threads,
}

pub fn age(Arguments { out, handhelds, days, edits, threads }: Arguments) -> Result<(), LabError> {
    std::fs::create_dir_all(&out).map_err(LabError::in_file(&out))?;
    let settings = threads.settings();
    stop_on_ctrl_c(settings.progress.clone())?;
    println!("kilobytes          vectors, scores, receipts    a handheld,  a busy     a shelter's");
    println!("handhelds  day     member   keeper  shelter       in all    record  summaries   bodies");
    let mut table = Vec::new();
    for handhelds in handhelds {
        // Camps grow in number and in size alike: 4,000 handhelds make 44 of them.
        let camps = ((f64::from(handhelds).sqrt() * 0.7) as usize).max(3);
        let ageing =
            Ageing { camps, handhelds_a_camp: (handhelds as usize).div_ceil(camps), days, edits, handheld_bytes: None };
        ageing.play(&settings, |it| {
            if it.day % 5 == 0 || it.day == 1 || it.day == days {
                let metadata = [it.member_metadata, it.keeper_metadata, it.shelter_metadata];
                let others = [it.handheld_rows, it.busy_record, it.shelter_summaries, it.shelter_bodies];
                let columns = metadata.into_iter().chain(others).zip([11, 9, 9, 13, 10, 11, 9]);
                let columns: String =
                    columns.map(|(bytes, width)| format!("{:>width$.1}", bytes as f64 / 1e3)).collect();
                println!("{:>9}{:>5}{columns}", it.handhelds, it.day);
            }
            table.push(it);
        })?;
        ageing::write(&table, &out)?;
    }
    Ok(())
}
